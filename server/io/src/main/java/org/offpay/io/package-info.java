/** Operating system services for servers: durable files, locks, checksums and critical threads. */
package org.offpay.io;
