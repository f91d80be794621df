/** Fixtures that the tests of several modules share. No production module depends on them. */
package org.offpay.testsupport;
