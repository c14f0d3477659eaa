#include "textflag.h"

TEXT ·ticks(SB), NOSPLIT, $0-8
	CMPB ·steadyCounter(SB), $0
	JEQ  unsteady
	RDTSC
	SHLQ $32, DX
	ORQ  DX, AX
	MOVQ AX, ret+0(FP)
	RET

unsteady:
	JMP ·monotonic(SB)
