/** Version 1 of the stored records. A change needs a new schema version and a migration. */

import type { DBSchema } from "idb";
import type { BankKeys } from "../resources/web-wallet/protocol/bank-keys.js";
import type { Bytes } from "../resources/web-wallet/protocol/bytes.js";
import type * as messages from "../resources/web-wallet/protocol/messages.js";
import type { Currency } from "../resources/web-wallet/wallet/money.js";

export interface Settings {
  /** Present after the first contact with a gateway. It is enough to carry packets. */
  bank: { keys: BankKeys; currency: Currency; maxCeiling: number; clockOffsetMillis: number };
  walletKey: { privateKey: CryptoKey; publicKey: string };
  /** Present after enrolment. */
  account: {
    walletId: string;
    certificate: messages.PayeeCertificate;
    requestSequence: number;
    /** The body of the allowance request with `requestSequence`, until its definite answer. */
    pendingLoad?: string;
    balance?: { amount: number; isLowerBound: boolean; readAtMillis: number };
    /** The largest unsettled total to accept from one payer. */
    payerLimit?: number;
  };
}

export interface AllowanceRecord {
  allowance: messages.Allowance;
  usedSerialCount: number;
  spentAmount: number;
  /** False if another copy of the wallet may have used its serials. */
  isSpendable: boolean;
}

export interface RequestRecord {
  request: messages.PaymentRequest;
  privateReplyKey: Bytes;
  storedAtMillis: number;
}

export interface PacketRecord {
  packet: Bytes;
  packetDigest: string;
  paymentId: string;
}

export interface PaymentRecord extends PacketRecord {
  direction: "sent" | "received";
  state: "unconfirmed" | "accepted" | "declined" | "settled" | "rejected" | "unresolved";
  payment: messages.Payment;
  uploadDeadlineMillis: number;
  storedAtMillis: number;
  /** Of a sent payment. */
  payee?: messages.PayeeCertificate;
  /** Of a sent payment. */
  reply?: messages.PaymentReply;
  acknowledgedStatus?: messages.Acknowledgement["status"];
  verdict?: messages.Verdict;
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
      storedAt: number;
      decidedAt: number;
    };
  };
  /** Carried for other phones. */
  packets: { key: string; value: PacketRecord };
  verdicts: {
    key: [messages.Verdict["subjectType"], string];
    value: VerdictRecord;
    indexes: { storedAt: number };
  };
}
