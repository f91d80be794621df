/** Consistent backups of a running cluster, and their layout on disk. */
package org.offpay.admin.backup;
