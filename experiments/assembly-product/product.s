// The loose product of two elements of `Float`. It needs nearly all of AVX2's sixteen registers, and a compiler adds half as
// many instructions again in spilling them.
//
//   0 to 5    the limbs of a     7          a spare
//   6         the high           10 to 15   lows, which become the limbs of the product
//
// A column is a sum of products of limbs, kept as a high and a low. The high starts at ROUNDER * R, where a double's last
// place is R, so it takes each product's multiple of R. The low takes the rest, and the high of the column below over R.
// That brings ROUNDER with it, so every low but the lowest starts at -ROUNDER.

// Offsets in `CONSTANTS`.
.set .Lhigh, 0; .set .Lhigh_and_low, 64; .set .Lover_radix, 128; .set .Lwrap, 192; .set .Llow, 256

// Starts a column with x * y.
.macro first low, x, y, start=.Lhigh_and_low
    vmovapd \V\()6, [{constants} + .Lhigh]
    vfmadd231pd \V\()6, \V\x, \y
  .if \x == \low
    vsubpd \V\()7, \V\()6, [{constants} + \start]
    vfmsub132pd \V\low, \V\()7, \y
  .else
    vsubpd \V\low, \V\()6, [{constants} + \start]
    vfmsub231pd \V\low, \V\x, \y
  .endif
.endm

// Adds x * y to a column, or starts one with it.
.macro term is_first, low, x, y
  .if \is_first
    first \low, \x, "\y"
  .else
    vmovapd \V\()7, \V\()6
    vfmadd231pd \V\()6, \V\x, \y
    vsubpd \V\()7, \V\()6, \V\()7
    vfmsub231pd \V\()7, \V\x, \y
    vaddpd \V\low, \V\low, \V\()7
  .endif
.endm

// Every a[i] * b[k - i], of which a square takes each pair once. Up to column 5 it starts with R^6 times the limb that lies
// six places higher, and takes over that limb's register. Its high then goes to the low of the column above.
.macro column k, low, above, start=.Lhigh_and_low
  .if \k <= 5
    first \low, \low, "[{constants} + .Lwrap]", \start
  .endif
  .irp i, 0, 1, 2, 3, 4, 5
    .if {is_square} && 2 * \i == \k
      term "\k == 10", \low, \i, \V\i
    .elseif \i <= \k && \k - \i <= 5 && ({is_square} == 0 || 2 * \i < \k)
      term "\k > 5 && \k - \i == 5", \low, \i, "[{b} + {stride} * (\k - \i)]"
    .endif
  .endr
    vfmadd231pd \V\above, \V\()6, [{constants} + .Lover_radix]
.endm

// In this order a column's first factor is ready long before it is needed.
    vmovapd \V\()15, [{constants} + .Llow]
    column 10, 14, 15
    column 9, 13, 14
    column 8, 12, 13
    column 7, 11, 12
    column 6, 10, 11
    column 5, 15, 10
    column 4, 14, 15
    column 3, 13, 14
    column 2, 12, 13
    column 1, 11, 12
    column 0, 10, 11, .Lhigh

.purgem first; .purgem term; .purgem column
