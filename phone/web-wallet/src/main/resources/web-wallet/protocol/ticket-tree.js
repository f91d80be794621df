/**
 * The Merkle tree over an allowance's tickets, as one array of its nodes. The root has position 1,
 * and position p has the children 2p and 2p + 1. A node with no ticket below it is all zero.
 */

import { concatBytes, decodeHex } from "./bytes.js";

/** @import { Bytes } from "./bytes.js" */

/** @typedef {{ allowanceId: string, serialCount: number }} TreeTerms */

export const TICKET_LENGTH = 32;
export const HASH_LENGTH = 16;

/** @param {number} ticketCount */
export function computeDepth(ticketCount) {
  return 32 - Math.clz32(ticketCount - 1);
}

/** @type {(bytes: Bytes, index: number, length: number) => Bytes} */
export const getElement = (bytes, index, length) =>
  bytes.slice(index * length, (index + 1) * length);

/**
 * @param {TreeTerms} terms
 * @param {Bytes} tickets
 */
export async function computeTree({ allowanceId, serialCount }, tickets) {
  const firstLeafPosition = 2 ** computeDepth(serialCount);
  const tree = new Uint8Array(2 * firstLeafPosition * HASH_LENGTH);
  for (let first = firstLeafPosition, count = serialCount; first >= 1; first /= 2) {
    const contents = first === firstLeafPosition ? tickets : tree.slice(2 * first * HASH_LENGTH);
    const hashes = Array.from({ length: count }, (_, index) =>
      hashNode(allowanceId, first + index, getElement(contents, index, 2 * HASH_LENGTH)),
    );
    tree.set(concatBytes(...(await Promise.all(hashes))), first * HASH_LENGTH);
    count = Math.ceil(count / 2);
  }
  return tree;
}

/**
 * Returns the siblings from the leaf of the ticket at `index` upward.
 * @param {Bytes} tree
 * @param {number} index
 */
export function getPath(tree, index) {
  const path = [];
  for (let position = tree.length / HASH_LENGTH / 2 + index; position > 1; position >>= 1) {
    path.push(getElement(tree, position ^ 1, HASH_LENGTH));
  }
  return path;
}

/**
 * @param {TreeTerms} terms
 * @param {number} index
 * @param {Bytes} ticket
 * @param {Bytes[]} path
 */
export async function computeRoot({ allowanceId, serialCount }, index, ticket, path) {
  let position = 2 ** computeDepth(serialCount) + index;
  let hash = await hashNode(allowanceId, position, ticket);
  for (const sibling of path) {
    const children = position % 2 === 0 ? concatBytes(hash, sibling) : concatBytes(sibling, hash);
    position >>= 1;
    hash = await hashNode(allowanceId, position, children);
  }
  return hash;
}

/**
 * @param {string} allowanceId
 * @param {number} position
 * @param {Bytes} content
 */
async function hashNode(allowanceId, position, content) {
  const input = concatBytes(decodeHex(allowanceId), [position >> 8, position & 0xff], content);
  return new Uint8Array(await crypto.subtle.digest("SHA-256", input)).slice(0, HASH_LENGTH);
}
