package org.offpay.consensus.network;

import io.netty.buffer.ByteBuf;

/** The start of a request: {@code version:u8 type:u8 group_id:i32 sender_id:i32 clock:i64}. */
public record RequestHeader(MessageType type, int groupId, int senderId, long clockMillis) {
  static final int BYTES = 18;
  private static final int VERSION = 1;

  public static RequestHeader readFrom(ByteBuf input) {
    int version = input.readUnsignedByte();
    if (version != VERSION) {
      throw new IllegalArgumentException(
          "Raft message version " + version + " is not supported; expected " + VERSION);
    }
    MessageType type = MessageType.fromNumber(input.readUnsignedByte());
    return new RequestHeader(type, input.readInt(), input.readInt(), input.readLong());
  }

  void writeTo(ByteBuf output) {
    output.writeByte(VERSION).writeByte(type.getNumber());
    output.writeInt(groupId).writeInt(senderId).writeLong(clockMillis);
  }
}
