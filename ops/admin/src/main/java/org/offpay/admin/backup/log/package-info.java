/** The files in which a backup follower saves a shard's committed log. */
package org.offpay.admin.backup.log;
