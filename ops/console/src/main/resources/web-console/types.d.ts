// The fields that the page reads from ConsoleServer's responses.

/** Minor units. A total above 2^53 is a bigint. */
export type Amount = number | bigint;
export type Counts = Record<string, number>;

export interface Currency {
  code: string;
  minor_unit_digits: number;
}

export interface Replica {
  role: string;
  term: number;
  caught_up: boolean;
  payment_count: number;
  outbox_age_millis: number;
}

export interface Shard {
  placement: { id: number; replicas: number[] };
  leader_id?: number;
  replicas: Record<number, Replica>;
}

export interface Server {
  name: string;
  address: string;
  zone?: string;
  problem?: string;
}

export interface Sample {
  time_millis: number;
  duration_seconds: number;
  gateway_count: number;
  shard_count: number;
  upload_count: number;
  payment_count: number;
  verdict_counts: Counts;
  latency_buckets: Counts;
  undecided_count: number;
}

export interface Audit {
  scope: "totals" | "full";
  violation_count: number;
  summary?: string;
  epoch: number;
  time_millis: number;
  wallet_count: number;
  balance_total: Amount;
  escrow_total: Amount;
  deposit_total: Amount;
  withdrawal_total: Amount;
}

export interface Overview {
  time_millis: number;
  cluster_id: string;
  problems: string[];
  redundancy_notices: string[];
  status: { servers: Server[]; shards: Shard[] };
  samples: Sample[];
  verdict_counts: Counts;
  gateway_count: number;
  silent_gateway_count: number;
  payment_count: number;
  counted_shard_count: number;
  currency?: Currency;
  audits: Audit[];
  audits_confirmed: boolean;
}

export interface StatementEntry {
  time_millis: number;
  type: string;
  balance_change: Amount;
  escrow_change: Amount;
  counterparty?: string;
  reference: string;
  amount: Amount;
  counterparty_name?: string;
  created_at_millis?: number;
  device_name?: string;
  narrative?: string;
  approver?: string;
  chargeback_reference?: string;
  actor?: string;
  reason?: string;
}

export interface Statement {
  entries: StatementEntry[];
  next_cursor: string;
  has_more: boolean;
  truncated: boolean;
  /** Set by the page: why the next entries could not be loaded. */
  load_error?: string;
  unavailable_shards?: number[];
}

export interface AllowanceUsage {
  allowance: {
    ceiling: Amount;
    first_serial: number;
    serial_count: number;
    expires_at_millis: number;
    upload_deadline_millis: number;
  };
  spent: Amount;
  decided_count: number;
  released: boolean;
}

export interface WalletView {
  currency: Currency;
  wallet: {
    wallet: string;
    external_reference: string;
    display_name: string;
    status: string;
    public_key?: string;
    status_reason?: { time_millis: number; fraud?: string; external_reference?: string };
    funds: { balance: Amount; escrow: Amount; lower_bound: boolean };
  };
  settings: {
    limit_profile: string;
    sales_blocked: boolean;
    closed_at_millis?: number;
    erased_at_millis?: number;
  };
  allowances: { allowances: AllowanceUsage[]; next_serial?: number };
  statement: Statement;
  account_events: {
    time_millis: number;
    type: string;
    reference: string;
    status?: string;
    instruction?: { actor: string; reason?: string };
  }[];
  rejected_payments: Payment[];
  wallet_names: Record<string, string>;
  devices: { devices: { name: string; status: string; may_refund: boolean }[]; next_name?: string };
  gaps: string[];
}

export interface Payment {
  payment_id: string;
  outcome: string;
  payer: string;
  payee: string;
  serial: number;
  allowance_id: string;
  amount: Amount;
  created_at_millis: number | bigint;
  decided_at_millis: number;
  verdict?: string;
}

export interface PaymentView {
  currency: Currency;
  payment_id: string;
  payment?: Payment;
  wallet_names: Record<string, string>;
  conflicts: Payment[];
  reimbursements: StatementEntry[];
  gaps: string[];
}

export interface WalletTotals {
  sale_count: number;
  gross: Amount;
  compensations: Amount;
  refunds: Amount;
  chargebacks: Amount;
  fees: Amount;
}

export interface DaysView {
  currency: Currency;
  days: {
    date: string;
    zone: string;
    cut_off: string;
    from_millis: number;
    to_millis: number;
    actor: string;
  }[];
  wallet?: WalletView["wallet"];
  /** Those of the wallet in the first of the days. */
  totals: WalletTotals[];
  gaps: string[];
}

export interface ControlsView {
  currency: Currency;
  controls: {
    approval_threshold?: Amount;
    max_deposit?: Amount;
    profiles: {
      name: string;
      max_balance?: Amount;
      max_escrow?: Amount;
      max_payment_amount?: Amount;
      max_daily_load?: Amount;
    }[];
  };
  approvals: {
    wallet: string;
    external_reference: string;
    type: string;
    amount: Amount;
    recipient?: string;
    instruction: { actor: string; reason?: string };
    requested_at_millis: number;
  }[];
  gaps: string[];
}
