/** A refusal whose message is written for the wallet's user. */
export class WalletError extends Error {}
