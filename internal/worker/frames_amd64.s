#include "textflag.h"

// A frame pointer points at the caller's, and the return address lies just above that. The
// goroutine's first frame has 0.

// func returnsTo(pc uintptr, frames int) bool
TEXT ·returnsTo(SB), NOSPLIT|NOFRAME, $0-17
	MOVQ  pc+0(FP), AX
	MOVQ  frames+8(FP), CX
	MOVQ  BP, BX

next:
	TESTQ BX, BX
	JZ    absent
	CMPQ  AX, 8(BX)
	JE    found
	MOVQ  (BX), BX
	DECQ  CX
	JG    next

absent:
	MOVB $0, ret+16(FP)
	RET

found:
	MOVB $1, ret+16(FP)
	RET
