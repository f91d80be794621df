/** The Android app's components, and its connections to the platform. The wallet is the SDK's. */
package org.offpay.app;
