/** The text form of the messages between phones. */

import { decodeBase32, encodeBase32, FormatError } from "./bytes.js";
import { decodeValue } from "./codec.js";
import {
  ACKNOWLEDGEMENT,
  HPKE_REPLY_TYPE,
  PAYMENT_REPLY,
  PAYMENT_REQUEST,
  RELAY_BUNDLE,
  TICKET_REPLY_TYPE,
} from "./messages.js";

const PREFIX = "OFFPAY:";

/** About twice the text of the largest relay bundle. */
const MAX_TEXT_LENGTH = 2 << 20;

/** @type {<T>(codec: import("./codec.js").Codec<T>, message: T) => string} */
export const formatMessage = (codec, message) => PREFIX + encodeBase32(codec.encode(message));

/** @param {string} text */
export function parseMessage(text) {
  if (text.length > MAX_TEXT_LENGTH) {
    throw new FormatError(`it has ${text.length} characters; the limit is ${MAX_TEXT_LENGTH}`);
  }
  const compactText = text.replace(/\s/g, "").toUpperCase();
  if (!compactText.startsWith(PREFIX)) throw new FormatError(`it does not start with "${PREFIX}"`);
  const bytes = decodeBase32(compactText.slice(PREFIX.length));
  switch (bytes[1]) {
    case 1:
      return { request: decodeValue(PAYMENT_REQUEST, bytes) };
    case HPKE_REPLY_TYPE:
    case TICKET_REPLY_TYPE:
      return { reply: decodeValue(PAYMENT_REPLY, bytes) };
    case 3:
      return { acknowledgement: decodeValue(ACKNOWLEDGEMENT, bytes) };
    default:
      // The codec refuses any other version or type.
      return { bundle: decodeValue(RELAY_BUNDLE, bytes) };
  }
}
