# Open: a device's statement scans its wallet

`device_statement_scans_wallet`. Known from [the design of devices](devices.md). No fix was attempted.

A page with `device_id` or `payment_id` examines up to 16,384 of the wallet's records, so many gates of a busy payee can occupy a node's
four scan threads. Memory is bounded and answers are right. A fix needs a posting list for each device, which adds an index entry to every payment.
