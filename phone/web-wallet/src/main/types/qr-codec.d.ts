/** Compiled from QrCodec.java. */
declare module "qr-codec" {
  export function encodeText(text: string, maskPattern: number): Int8Array;
  export function decodeImage(luminances: Int8Array, width: number, height: number): string | null;
}
