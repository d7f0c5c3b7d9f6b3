# L51: an arrow function hid a lost field, and an embedded pointer made `Get` panic

Found by testers of the fixes for [Y4](Y4-fields-that-json-drops.md) and [I3](I3-a-marshaler-without-its-unmarshaler.md).

**How it showed.** In TypeScript a base class had `toJSON` as an arrow function, or bound it, and a subclass's field was silently lost. In Go a struct that embeds `*big.Float` or `*time.Time` was stored, and every read of it panicked.

**Cause.** Such a function is a field of the object, and an object's own `toJSON` is trusted. The Go struct inherits its unmarshaler through a pointer, which is nil in the new value that JSON reads into.

**Fix.** TypeScript finds the class that made the function by the classes' source texts. If that is a base class, each field that the form lacks is replaced for one call by a getter that is not enumerable, and is then put back. The value is refused unless the function asks for the field, or gives something else.
Go reads such a struct back at the write, and refuses it if that fails. That holds for an inherited `DecodeKeelson` too. A read of such JSON that is stored already gives an error.

**Test.** "a toJSON that a base class has made as an arrow function, or has bound, may not overlook a field" in `lost-values.test.ts`, and `TestAnUnmarshalerThatIsInheritedThroughAPointerDoesNotPanic`.

**Cost.** One more call of such a `toJSON` for each field that its form lacks, and one more decoding for each write of such a struct. Neither was timed. A frozen object cannot be tried, and is refused with the reason that a field might be lost.

**Relatives.** A function that a base class takes from elsewhere and assigns is still taken for the object's own.
