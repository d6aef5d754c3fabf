//go:build !purego

#include "textflag.h"

// A register holds one row of ChaCha's matrix for each of two blocks. Y12 is scratch.

// These shuffle the bytes of each word, to rotate it left by 16 and by 8.
DATA by16<>+0(SB)/8, $0x0504070601000302
DATA by16<>+8(SB)/8, $0x0d0c0f0e09080b0a
GLOBL by16<>(SB), RODATA|NOPTR, $16

DATA by8<>+0(SB)/8, $0x0605040702010003
DATA by8<>+8(SB)/8, $0x0e0d0c0f0a09080b
GLOBL by8<>(SB), RODATA|NOPTR, $16

// These add one to the second block's counter, and two to both.
DATA second<>+16(SB)/8, $1
GLOBL second<>(SB), RODATA|NOPTR, $32

DATA two<>+0(SB)/8, $2
DATA two<>+16(SB)/8, $2
GLOBL two<>(SB), RODATA|NOPTR, $32

#define BY16 Y13
#define BY8 Y14
#define POSITION Y15

#define ROTATE(n, x) \
	VPSLLD $n, x, Y12;    \
	VPSRLD $(32-n), x, x; \
	VPOR   Y12, x, x

#define QUARTER(a, b, c, d) \
	VPADDD b, a, a; VPXOR a, d, d; VPSHUFB BY16, d, d; \
	VPADDD d, c, c; VPXOR c, b, b; ROTATE(12, b);      \
	VPADDD b, a, a; VPXOR a, d, d; VPSHUFB BY8, d, d;  \
	VPADDD d, c, c; VPXOR c, b, b; ROTATE(7, b)

// COLUMNS is a round, and then turns the diagonals into columns. DIAGONALS turns them back.
// Row b stays where it is, since it is the last to be ready.
#define COLUMNS(a, b, c, d) \
	QUARTER(a, b, c, d); \
	VPSHUFD $0x93, a, a; \
	VPSHUFD $0x4e, d, d; \
	VPSHUFD $0x39, c, c

#define DIAGONALS(a, b, c, d) \
	QUARTER(a, b, c, d); \
	VPSHUFD $0x39, a, a; \
	VPSHUFD $0x4e, d, d; \
	VPSHUFD $0x93, c, c

#define LOAD(a, b, c) \
	VBROADCASTI128 0(AX), a;  \
	VBROADCASTI128 16(AX), b; \
	VBROADCASTI128 32(AX), c

#define ADD_ROW(at, x) \
	VBROADCASTI128 at(AX), Y12; \
	VPADDD         Y12, x, x

// XOR_ROWS adds two rows of the first block, or of the second, to the data.
#define FIRST $0x20
#define SECOND $0x31
#define XOR_ROWS(block, x, y, at) \
	VPERM2I128 block, y, x, Y12; \
	VPXOR      at(DI), Y12, Y12; \
	VMOVDQU    Y12, at(DI)

// FINISH adds the input to two blocks, and those to the data. It moves on to the next two.
#define FINISH(a, b, c, d) \
	ADD_ROW(0, a);                       \
	ADD_ROW(16, b);                      \
	ADD_ROW(32, c);                      \
	VPADDD POSITION, d, d;               \
	XOR_ROWS(FIRST, a, b, 0);            \
	XOR_ROWS(FIRST, c, d, 32);           \
	XOR_ROWS(SECOND, a, b, 64);          \
	XOR_ROWS(SECOND, c, d, 96);          \
	VPADDQ two<>(SB), POSITION, POSITION; \
	ADDQ   $128, DI

// func xorRuns(s *state, data []byte, rounds int)
TEXT ·xorRuns(SB), NOSPLIT, $0-40
	MOVQ           s+0(FP), AX
	MOVQ           data_base+8(FP), DI
	MOVQ           data_len+16(FP), DX
	VBROADCASTI128 by16<>(SB), BY16
	VBROADCASTI128 by8<>(SB), BY8
	VBROADCASTI128 48(AX), POSITION
	VPADDQ         second<>(SB), POSITION, POSITION

run:
	SUBQ    $384, DX
	JLT     done
	LOAD(Y0, Y1, Y2)
	LOAD(Y4, Y5, Y6)
	LOAD(Y8, Y9, Y10)
	VMOVDQA POSITION, Y3
	VPADDQ  two<>(SB), Y3, Y7
	VPADDQ  two<>(SB), Y7, Y11
	MOVQ    rounds+32(FP), CX

round:
	COLUMNS(Y0, Y1, Y2, Y3)
	COLUMNS(Y4, Y5, Y6, Y7)
	COLUMNS(Y8, Y9, Y10, Y11)
	DIAGONALS(Y0, Y1, Y2, Y3)
	DIAGONALS(Y4, Y5, Y6, Y7)
	DIAGONALS(Y8, Y9, Y10, Y11)
	SUBQ $2, CX
	JGT  round

	FINISH(Y0, Y1, Y2, Y3)
	FINISH(Y4, Y5, Y6, Y7)
	FINISH(Y8, Y9, Y10, Y11)
	JMP run

done:
	VMOVDQU X15, 48(AX)
	VZEROUPPER
	RET

// func hchacha(s *state, rounds int)
TEXT ·hchacha(SB), NOSPLIT, $0-16
	MOVQ           s+0(FP), AX
	MOVQ           rounds+8(FP), CX
	VBROADCASTI128 by16<>(SB), BY16
	VBROADCASTI128 by8<>(SB), BY8
	VBROADCASTI128 48(AX), Y3
	LOAD(Y0, Y1, Y2)

round:
	COLUMNS(Y0, Y1, Y2, Y3)
	DIAGONALS(Y0, Y1, Y2, Y3)
	SUBQ $2, CX
	JGT  round

	VMOVDQU X0, 16(AX)
	VMOVDQU X3, 32(AX)
	VZEROUPPER
	RET

// PASS takes units to which a pass's key has been added, in Y5. It adds to
// sum each one's first word times its third, and its second times its fourth.
#define PASS(sum) \
	VPSHUFD  $0x10, Y5, Y6; \
	VPSHUFD  $0x32, Y5, Y5; \
	VPMULUDQ Y6, Y5, Y5;    \
	VPADDQ   Y5, sum, sum

// PASSES does all four, each with the key one unit further on.
#define PASSES(units, keyed) \
	VMOVDQU (SI), units;                     \
	VPADDD  0(AX), units, keyed; PASS(Y0);   \
	VPADDD  16(AX), units, keyed; PASS(Y1);  \
	VPADDD  32(AX), units, keyed; PASS(Y2);  \
	VPADDD  48(AX), units, keyed; PASS(Y3)

// FOLD leaves in each half of x the total of that half of x, and then of y.
#define FOLD(x, y) \
	VPUNPCKHQDQ y, x, Y5; \
	VPUNPCKLQDQ y, x, x;  \
	VPADDQ      Y5, x, x

// func nh(digest *[32]byte, key *[1072]byte, chunk []byte)
TEXT ·nh(SB), NOSPLIT, $0-40
	MOVQ  digest+0(FP), DI
	MOVQ  key+8(FP), AX
	MOVQ  chunk_base+16(FP), SI
	MOVQ  chunk_len+24(FP), CX
	VPXOR Y0, Y0, Y0
	VPXOR Y1, Y1, Y1
	VPXOR Y2, Y2, Y2
	VPXOR Y3, Y3, Y3

pair:
	CMPQ CX, $32
	JLT  single
	PASSES(Y4, Y5)
	ADDQ $32, SI
	ADDQ $32, AX
	SUBQ $32, CX
	JMP  pair

single:
	TESTQ CX, CX
	JZ    done
	PASSES(X4, X5) // which zeroes the upper half of Y5

done:
	FOLD(Y0, Y1)
	FOLD(Y2, Y3)
	VPERM2I128 FIRST, Y2, Y0, Y1
	VPERM2I128 SECOND, Y2, Y0, Y0
	VPADDQ     Y1, Y0, Y0
	VMOVDQU    Y0, (DI)
	VZEROUPPER
	RET
