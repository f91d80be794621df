/** Consistent backups of a running cluster, and their restoration as a new cluster. */
package org.offpay.admin.backup;
