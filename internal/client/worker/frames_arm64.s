//go:build !purego

#include "textflag.h"

// R1 is the frame. It and its return address lie within the stack if it is from R4 to R5.
#define BEGIN \
	MOVD 0(g), R4 \
	MOVD 8(g), R5 \
	SUB  $16, R5  \
	MOVD R29, R1  \
	MOVD $1, R6

// NEXT puts a return address in R0, while R2 frames are left to look at. Each frame must lie above the last.
#define NEXT(whole, broken) \
	CMP  $0, R2      \
	BLE  whole       \
	CBZ  R1, whole   \
	CMP  R4, R1      \
	BLO  broken      \
	CMP  R5, R1      \
	BHI  broken      \
	ADD  $16, R1, R4 \
	MOVD 8(R1), R0   \
	MOVD 0(R1), R1   \
	SUB  $1, R2

TEXT ·findFrame(SB), NOSPLIT|NOFRAME, $0-18
	BEGIN
	MOVD pc+0(FP), R3
	MOVD frames+8(FP), R2
	MOVB ZR, found+16(FP)
	MOVB ZR, sure+17(FP)

next:
	NEXT(whole, broken)
	CMP  R3, R0
	BNE  next
	MOVB R6, found+16(FP)

whole:
	MOVB R6, sure+17(FP)

broken:
	RET

TEXT ·readCallPath(SB), NOSPLIT|NOFRAME, $0-9
	BEGIN
	MOVD path+0(FP), R3
	MOVD $16, R2
	MOVB ZR, ok+8(FP)

next:
	NEXT(whole, broken)
	MOVD.P R0, 8(R3)
	B      next

whole:
	MOVB R6, ok+8(FP)

broken:
	RET
