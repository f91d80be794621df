/**
 * The parity of the point R of a P-256 signature, which WebCrypto does not expose. All inputs are
 * public, and a wrong result only costs the bank time.
 */

/** @typedef {[bigint, bigint, bigint]} Point in Jacobian coordinates; z is 0 at infinity */

const P = 0xffffffff00000001000000000000000000000000ffffffffffffffffffffffffn;
const N = 0xffffffff00000000ffffffffffffffffbce6faada7179e84f3b9cac2fc632551n;

/** @type {Point} */
const GENERATOR = [
  0x6b17d1f2e12c4247f8bce6e563a440f277037d812deb33a0f4a13945d898c296n,
  0x4fe342e2fe1a7f9b8ee7eb4a7c0f9e162bce33576b315ececbb6406837bf51f5n,
  1n,
];

/**
 * Returns 2 if the y of R = (digest / s) G + (r / s) Q is even, 3 if it is odd, or 0 for unknown.
 * @param {string} publicKey Q, uncompressed; all arguments are hexadecimal
 * @param {string} digest
 * @param {string} signature r and s
 */
export function computeParityHint(publicKey, digest, signature) {
  const r = parseInteger(signature, 0);
  const inverseS = invertModulo(parseInteger(signature, 64), N);
  const [x, y, z] = sumMultiples([
    [(parseInteger(digest, 0) * inverseS) % N, GENERATOR],
    [(r * inverseS) % N, [parseInteger(publicKey, 2), parseInteger(publicKey, 66), 1n]],
  ]);
  const inverseZ = invertModulo(z, P);
  if (z === 0n || (x * inverseZ ** 2n - r) % P !== 0n) return 0;
  const affineY = (((y * inverseZ ** 3n) % P) + P) % P;
  return affineY % 2n === 0n ? 2 : 3;
}

/** @type {(hex: string, offset: number) => bigint} */
const parseInteger = (hex, offset) => BigInt(`0x${hex.slice(offset, offset + 64)}`);

/** @param {[bigint, Point][]} terms scalars, and points whose z is 1 */
function sumMultiples(terms) {
  /** @type {Point} */
  let sum = [1n, 1n, 0n];
  for (let bit = 255n; bit >= 0n; bit--) {
    sum = doublePoint(sum);
    for (const [scalar, point] of terms) {
      if ((scalar >> bit) & 1n) sum = addPoints(sum, point);
    }
  }
  return sum;
}

/** @type {(point: Point) => Point} */
const doublePoint = ([x, y, z]) => {
  const zSquared = (z * z) % P;
  const ySquared = (y * y) % P;
  const slope = (3n * (x - zSquared) * (x + zSquared)) % P;
  const scaledX = (4n * x * ySquared) % P;
  const sumX = (slope * slope - 2n * scaledX) % P;
  return [sumX, (slope * (scaledX - sumX) - 8n * ySquared * ySquared) % P, (2n * y * z) % P];
};

/**
 * The z of `affine` is 1. Equal points give infinity, and so in the end an unknown hint.
 * @type {(point: Point, affine: Point) => Point}
 */
const addPoints = ([x, y, z], affine) => {
  if (z === 0n) return affine;
  const zSquared = (z * z) % P;
  const deltaX = (affine[0] * zSquared - x) % P;
  const deltaY = (affine[1] * zSquared * z - y) % P;
  const deltaXSquared = (deltaX * deltaX) % P;
  const sumX = (deltaY * deltaY - deltaXSquared * (deltaX + 2n * x)) % P;
  const sumY = (deltaY * (x * deltaXSquared - sumX) - y * deltaXSquared * deltaX) % P;
  return [sumX, sumY, (z * deltaX) % P];
};

/**
 * By Fermat's little theorem. The result for 0 is 0.
 * @param {bigint} value
 * @param {bigint} prime
 */
function invertModulo(value, prime) {
  let power = 1n;
  for (const bit of (prime - 2n).toString(2))
    power = (power * power * (bit === "1" ? value : 1n)) % prime;
  return power;
}
