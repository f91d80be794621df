/** The process that keeps a backup current, from outside the cluster. */
package org.offpay.admin.backup.follow;
