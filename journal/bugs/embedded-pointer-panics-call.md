# A struct that embeds a *big.Int panicked in every call

Found by a model testing [the fix for restored pointers](money-loses-its-currency.md), and never released. That fix ran a promoted `UnmarshalText` on the
embedded pointer, which was nil. Methods that panic now restore nothing, and the structure travels as before. There is no cost.

Test: `TestAStructThatEmbedsAPointerWithMethodsTravels`.
