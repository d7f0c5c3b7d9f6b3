//go:build !purego

#include "textflag.h"

// BX is the frame. It and its return address lie within the stack if it is from R8 to R9.
#define BEGIN \
	MOVQ (TLS), R9 \
	MOVQ 0(R9), R8 \
	MOVQ 8(R9), R9 \
	SUBQ $16, R9   \
	MOVQ BP, BX

// NEXT puts a return address in AX, while CX frames are left to look at. Each frame must lie above the last.
#define NEXT(whole, broken) \
	TESTQ CX, CX     \
	JLE   whole      \
	TESTQ BX, BX     \
	JZ    whole      \
	CMPQ  BX, R8     \
	JCS   broken     \
	CMPQ  BX, R9     \
	JHI   broken     \
	LEAQ  16(BX), R8 \
	MOVQ  8(BX), AX  \
	MOVQ  0(BX), BX  \
	DECQ  CX

TEXT ·findFrame(SB), NOSPLIT|NOFRAME, $0-18
	BEGIN
	MOVQ pc+0(FP), DI
	MOVQ frames+8(FP), CX
	MOVB $0, found+16(FP)
	MOVB $0, sure+17(FP)

next:
	NEXT(whole, broken)
	CMPQ AX, DI
	JNE  next
	MOVB $1, found+16(FP)

whole:
	MOVB $1, sure+17(FP)

broken:
	RET

TEXT ·readCallPath(SB), NOSPLIT|NOFRAME, $0-9
	BEGIN
	MOVQ path+0(FP), DI
	MOVQ $16, CX
	MOVB $0, ok+8(FP)

next:
	NEXT(whole, broken)
	MOVQ AX, (DI)
	ADDQ $8, DI
	JMP  next

whole:
	MOVB $1, ok+8(FP)

broken:
	RET
