/** Reads CSV files as spreadsheets save them. */
package org.offpay.admin.csv;
