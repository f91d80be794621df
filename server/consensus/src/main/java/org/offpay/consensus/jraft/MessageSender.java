package org.offpay.consensus.jraft;

import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.google.protobuf.Message;

/** Carries the library's requests to other members. */
public interface MessageSender {
  /** Does not block, and calls {@code callback} exactly once, never from within this call. */
  void sendMessage(int peerId, Message request, InvokeCallback callback, long timeoutMillis);
}
