/** The fields of the gateway's JSON responses that the wallet reads. */

export interface BankInfo {
  key_set: string;
  currency: { code: string; minor_unit_digits: number };
  allowance_limits: { max_ceiling: number; max_payment_amount: number; max_escrow?: number };
  refund_ids?: boolean;
  sealing_tickets?: boolean;
}

export interface DenyListUpdate {
  deny_list?: string;
}

export interface PayeeIdentity {
  wallet: string;
  certificate: string;
  device?: { name: string; may_refund: boolean };
}

export interface Balance {
  balance: number;
  lower_bound: boolean;
  request_sequence: number;
  bank_time_millis: number;
  escrow: number;
  may_unload?: boolean;
}

export interface IssuedAllowance {
  signed_allowance: string;
  ticket_book?: string;
}

export interface AllowancePage {
  allowances: {
    allowance: IssuedAllowance;
    spent: number;
    decided_count: number;
    released: boolean;
  }[];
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
  device_name?: string;
  signed_payment?: string;
}

export interface StatementPage {
  entries: StatementEntry[];
  next_cursor: string;
  has_more: boolean;
}
