/** Operator actions on one node's replica: the recovery override and the export of a backup. */
package org.offpay.ledgerclient.admin;
