/** The fields of the gateway's JSON responses that the wallet reads. */

export interface BankInfo {
  key_set: string;
  currency: { code: string; minor_unit_digits: number };
  allowance_limits: { max_ceiling: number };
}

export interface PayeeIdentity {
  wallet: string;
  certificate: string;
}

export interface Balance {
  balance: number;
  lower_bound: boolean;
  request_sequence: number;
  bank_time_millis: number;
}

export interface IssuedAllowance {
  signed_allowance: string;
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
