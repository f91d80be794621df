/** Several load generators on one cluster, and the merge of their results. */
package org.offpay.bench.group;
