/** TLS credentials of a process, and the roles and identities that certificates carry. */
package org.offpay.cluster.tls;
