/** Java that the build compiles to JavaScript. The wallet itself is in the module's resources. */
package org.offpay.webwallet;
