/** Version 2 of the stored records. Any change but a new optional field needs a new version. */

import type { DBSchema } from "idb";
import type { BankKeys } from "../resources/web-wallet/protocol/bank-keys.js";
import type { Bytes } from "../resources/web-wallet/protocol/bytes.js";
import type * as messages from "../resources/web-wallet/protocol/messages.js";
import type { TicketBook } from "../resources/web-wallet/protocol/tickets.js";
import type { Clock } from "../resources/web-wallet/wallet/clock.js";
import type { Currency } from "../resources/web-wallet/wallet/money.js";

export interface Settings {
  /** Present after the first contact with a gateway. It is enough to carry packets. */
  bank: Clock & {
    keys: BankKeys;
    currency: Currency;
    maxCeiling: number;
    maxPaymentAmount: number;
    maxEscrow?: number;
    hasSealingTickets?: boolean;
    /** Absent if the bank has the default. */
    expiryMarginMillis?: number;
    /** The `bank_version` of these keys and terms. */
    version?: number;
  };
  denyList: messages.DenyList;
  walletKey: { privateKey: CryptoKey; publicKey: string };
  /** The key before the latest enrolment. It signs only the acknowledgements of its own requests. */
  formerKey: Settings["walletKey"];
  /** The keys of unfinished enrolments, by the digests of their codes. */
  stagedKeys: Record<string, Settings["walletKey"]>;
  /** The key of an unfinished enrolment of release 0.6.0 or earlier. */
  enrolmentKey: Settings["walletKey"];
  /** The first signing key id of each restore epoch that the stored records reflect. */
  appliedEpochs: number[];
  /** Present after enrolment. */
  account: {
    walletId: string;
    certificate: messages.PayeeCertificate;
    /** Present if this phone is an added device, which sells but does not pay. */
    device?: { name: string; mayRefund: boolean };
    /** Whether the bank has refused `walletKey`. */
    isLockedOut?: boolean;
    requestSequence: number;
    /** The latest load, until the user dismisses its outcome. */
    load?: Load;
    /** The amount that synchronizations keep loaded, and the end of the delay after a refusal. */
    kept?: { amount: number; retryAtMillis?: number };
    /** Present while `load` is for `kept`. A plain load absorbs no remainder. */
    automaticLoad?: { isPlain: boolean; displacedLoad?: Load };
    balance?: { amount: number; isLowerBound: boolean; readAtMillis: number };
    /** The largest unsettled total to accept from one payer. */
    payerLimit?: number;
    currentRequestId?: string;
    isSalesBlocked?: boolean;
    /** The requests that a new code has replaced, until they are marked `isAbandoned`. */
    abandonedIds?: string[];
    statementCursor?: string;
    /** Absent if release 0.6.0 or earlier, which skipped other phones' sales, stored the cursor. */
    isCursorComplete?: boolean;
    /** The bank's version of the statement, once its last page is stored. */
    statementVersion?: string;
    /**
     * By id, the first unused serial of each allowance that was spendable when it was released with
     * a payment that has not settled. Kept until the statement is read.
     */
    releasedSerials?: Record<string, number>;
    /** By device id. The wallet's primary key has no name. */
    deviceNames?: Record<string, string | undefined>;
  };
}

export type Load = { amount: number } & (
  | { state: "queued" }
  | {
      state: "sent";
      /** `amount` plus the remainders of the allowances that the load absorbs. */
      ceiling: number;
      requestSequence: number;
      /** The allowances to unload once the bank has answered, and their remainders until then. */
      mergedIds: string[];
      mergedAmount?: number;
      /** Whether the absorbed allowances were unloaded first. */
      hasUnloaded?: boolean;
    }
  | { state: "loaded" }
  /** A new key or a restore of the database has left the outcome unknown. */
  | { state: "interrupted" }
  | { state: "refused"; reason: string }
);

export interface AllowanceRecord {
  allowance: messages.Allowance;
  usedSerialCount: number;
  spentAmount: number;
  /** False if another copy of the wallet may have used its serials. */
  isSpendable: boolean;
  /** The bank has refused its key or a payment after a restore, so it may have no record of it. */
  mayBeLost?: boolean;
  ticketBook?: TicketBook;
  /** Absent if release 0.7.0 or another phone loaded it. */
  loadedAtMillis?: number;
}

export interface RequestRecord {
  request: messages.PaymentRequest;
  privateReplyKey: Bytes;
  storedAtMillis: number;
  isCancelled?: boolean;
  /** The seller started another sale while it was open. An unscanned payment of it is refunded. */
  isAbandoned?: boolean;
  /** The seller kept its payment without a scan. */
  isClosed?: boolean;
}

export interface PacketRecord {
  packet: Bytes;
  packetDigest: string;
  paymentId: string;
}

export interface PaymentFacts {
  paymentId: string;
  direction: "sent" | "received" | "unloaded";
  payment: messages.Payment;
  /** The time of the sale, by this phone's estimate of the bank's time. */
  soldAtMillis: number;
  /** The sum of the payment's paid refunds. */
  refundedAmount: number;
  /** With the next two fields, of a payment that this phone has signed, accepted or will return. */
  packet?: Bytes;
  packetDigest?: string;
  uploadDeadlineMillis?: number;
  /** Of a sent payment. */
  payee?: messages.PayeeCertificate;
  /** Of a sent payment. */
  reply?: messages.PaymentReply;
  /** The payee's decision. */
  acknowledgedStatus?: messages.Acknowledgement["status"];
  verdict?: messages.Verdict;
  isOnStatement?: boolean;
  /** The time of its statement entry. */
  settledAtMillis?: number;
  /** Of an accepted payment: the evidence for a claim, if the bank loses the allowance. */
  allowanceCertificate?: { signingKeyId: number; encoded: Bytes };
  /** A receipt from before a restore of the bank's ledger. */
  formerReceipt?: messages.Verdict;
  claimAnswer?: "filed" | "refused";
  /** Whether `verdict` is a double spend or an overspend that a restored bank has yet to hear of. */
  hasUnfiledRejection?: boolean;
  /** Whether the seller has opened the notice of its rejection. */
  isRejectionSeen?: boolean;
  /** Of a sale or a purchase that another device of the account made. */
  deviceName?: string;
  /** Of such a purchase. */
  payeeName?: string;
}

export interface PaymentRecord extends PaymentFacts {
  state: "unconfirmed" | "accepted" | "declined" | "settled" | "rejected" | "unresolved";
  /** An index lists only the records that have its key. */
  indexKeys: { upload?: number; refundDue?: number; ownSerial?: (string | number)[] };
}

export interface RefundRecord {
  paymentId: string;
  refundId: string;
  amount: number;
  state: "queued" | "paid" | "refused";
  /** When the user made it on this phone. Releases before 0.8.0 did not store that. */
  madeAtMillis?: number;
  paidAtMillis?: number;
  /** Whether the wallet paid it and this phone may repeat it after a restore. */
  isOwn?: boolean;
  /** From the statement, because this phone may have no record of the payment. */
  source?: { payer: string; serial: number };
  /** Of a refusal. */
  reason?: string;
}

export interface VerdictRecord {
  verdict: messages.Verdict;
  storedAtMillis: number;
}

export interface Schema extends DBSchema {
  settings: { key: string; value: unknown };
  allowances: { key: string; value: AllowanceRecord };
  requests: { key: string; value: RequestRecord; indexes: { storedAt: number } };
  payments: {
    key: string;
    value: PaymentRecord;
    indexes: {
      serial: [string, number];
      request: [PaymentRecord["direction"], string];
      packetDigest: string;
      state: PaymentRecord["state"];
      soldAt: number;
      signingKey: number;
      upload: number;
      refundDue: number;
      ownSerial: [string, number];
    };
  };
  refunds: {
    key: [string, string];
    value: RefundRecord;
    indexes: { payment: string; state: RefundRecord["state"] };
  };
  /** Carried for other phones. */
  packets: { key: string; value: PacketRecord };
  verdicts: {
    key: [messages.Verdict["subjectType"], string];
    value: VerdictRecord;
    indexes: { storedAt: number; signingKey: number };
  };
}
