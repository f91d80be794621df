/**
 * The operations of the wallet and bank APIs, composed from shard requests. Nothing here blocks or
 * knows HTTP. Shard replies arrive on an I/O thread, so signing and bulk conversion move to
 * workers.
 */
package org.offpay.banking;
