/** {@code offpay demo}: the whole life of a payment, on a temporary cluster. */
package org.offpay.cli.demo;
