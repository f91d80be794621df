/** Access to the bank API, shared by the commands, the audit and the console. */
package org.offpay.admin.bank;
