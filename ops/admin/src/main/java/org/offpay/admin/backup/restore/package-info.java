/** Replays a backup, verifies it, and turns it into a new cluster. */
package org.offpay.admin.backup.restore;
