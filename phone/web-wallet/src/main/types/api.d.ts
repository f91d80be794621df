/** The fields of the gateway's JSON responses that the wallet reads. */

export interface BankInfo {
  key_set: string;
  currency: { code: string; minor_unit_digits: number };
  allowance_limits: { max_ceiling: number; max_payment_amount: number; max_escrow?: number };
  sealing_tickets?: boolean;
  expiry_margin_millis?: number;
  version?: number;
}

export interface Balance {
  frozen?: boolean;
}

export interface Problem {
  status?: number;
  code?: string;
  detail?: string;
  bank_time_millis?: number;
}

export interface SyncUpdates {
  bank?: BankInfo;
  deny_list?: string;
  identity?: PayeeIdentity;
  allowances?: AllowancePage;
  statement?: StatementPage;
  problem?: Problem;
}

export interface PayeeIdentity {
  wallet: string;
  certificate: string;
  device?: { name: string; may_refund: boolean };
  sales_blocked?: boolean;
}

export interface IssuedAllowance {
  signed_allowance: string;
  ticket_book?: string;
}

export interface AllowancePage {
  allowances: { allowance: IssuedAllowance; released: boolean; decided_count: number }[];
  next_serial?: number;
}

export interface StatementEntry {
  type: string;
  time_millis: number;
  amount: number;
  reference: string;
  refund_id?: string;
  serial?: number;
  balance_change?: number;
  counterparty?: string;
  counterparty_name?: string;
  device_id?: string;
  device_name?: string;
  signed_payment?: string;
}

export interface StatementPage {
  entries: StatementEntry[];
  next_cursor: string;
  has_more: boolean;
}

export interface DeclinePage {
  declines: { payment_id: string }[];
}
