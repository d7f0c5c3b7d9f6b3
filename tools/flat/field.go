package main

import (
	"fmt"

	"google.golang.org/protobuf/compiler/protogen"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// A reading is how one value of a field is decoded. Its expression may use v, which is a number, or body, which is what follows a length.
type reading struct {
	wire               protowire.Type
	goType, expression string
}

var scalars = map[protoreflect.Kind]reading{
	protoreflect.BoolKind:    {protowire.VarintType, "bool", "v != 0"},
	protoreflect.Uint32Kind:  {protowire.VarintType, "uint32", "uint32(v)"},
	protoreflect.Uint64Kind:  {protowire.VarintType, "uint64", "v"},
	protoreflect.Int32Kind:   {protowire.VarintType, "int32", "int32(v)"},
	protoreflect.Int64Kind:   {protowire.VarintType, "int64", "int64(v)"},
	protoreflect.Sint32Kind:  {protowire.VarintType, "int32", "int32(uint32(v)>>1) ^ -int32(v&1)"},
	protoreflect.Fixed32Kind: {protowire.Fixed32Type, "uint32", "uint32(v)"},
	protoreflect.Fixed64Kind: {protowire.Fixed64Type, "uint64", "v"},
	protoreflect.DoubleKind:  {protowire.Fixed64Type, "float64", "double(v)"},
	protoreflect.StringKind:  {protowire.BytesType, "string", "body"},
	protoreflect.BytesKind:   {protowire.BytesType, "[]byte", "raw(body)"},
}

// readers name the functions that read a number.
var readers = map[protowire.Type]string{protowire.VarintType: "varint", protowire.Fixed32Type: "fixed32", protowire.Fixed64Type: "fixed64"}

func hasBody(f *protogen.Field) bool {
	return f.Message != nil || f.Desc.IsList() || scalars[f.Desc.Kind()].wire == protowire.BytesType
}

func isChoice(f *protogen.Field) bool { return f.Oneof != nil && !f.Oneof.Desc.IsSynthetic() }

// orSeenBefore is a condition for a message that would have to be merged with an earlier one.
func orSeenBefore(f *protogen.Field) string {
	switch {
	case f.Desc.IsList():
		return ""
	case isChoice(f):
		return "|| m." + f.Oneof.GoName + " != nil"
	}
	return "|| m." + f.GoName + " != nil"
}

// field writes a field's case.
func (g *generator) field(f *protogen.Field) error {
	r, known := scalars[f.Desc.Kind()]
	switch {
	case f.Message != nil && !f.Desc.IsMap():
		r = reading{protowire.BytesType, "*" + g.QualifiedGoIdent(f.Message.GoIdent), "inner"}
	case f.Enum != nil && !f.Desc.IsList():
		goType := g.QualifiedGoIdent(f.Enum.GoIdent)
		r = reading{protowire.VarintType, goType, goType + "(v)"}
	case !known:
		return fmt.Errorf("%s is of a kind that tools/flat has yet to be taught", f.Desc.FullName())
	}
	wire := r.wire
	if f.Desc.IsList() {
		wire = protowire.BytesType
	}
	g.printf("case %d<<3 | %d:", f.Desc.Number(), wire)
	g.printf("d.formats |= fieldFormats[%d]", place(&g.fields, f))
	switch {
	case f.Message != nil:
		g.printf("inner := d.%s(body)\nif inner == nil %s {\nreturn nil\n}", g.decoderOf(f.Message), orSeenBefore(f))
	case f.Enum != nil:
		g.printf("if !d.knows(enumFormats[%d], v) {\nreturn nil\n}", place(&g.enums, f.Enum))
	case wire != r.wire:
		g.printf("for at := uint(0); at < uint(len(body)); {\nif v, at = %s(body, at); at == 0 {\nreturn nil\n}", readers[r.wire])
		defer g.P("}")
	case wire == protowire.Fixed32Type || wire == protowire.Fixed64Type:
		g.printf("if v, i = %s(s, i-1); i == 0 {\nreturn nil\n}", readers[wire])
	}
	g.assign(f, r)
	return nil
}

func (g *generator) assign(f *protogen.Field, r reading) {
	switch {
	case f.Desc.IsList():
		g.printf("m.%s = %s.Append(d.round, m.%[1]s, %[3]s)", f.GoName, g.poolOf(r.goType), r.expression)
	case isChoice(f):
		g.printf("choice := %s.Take(d.round)", g.poolOf(g.QualifiedGoIdent(f.GoIdent)))
		g.printf("choice.%s, m.%s = %s, choice", f.GoName, f.Oneof.GoName, r.expression)
	case f.Desc.HasOptionalKeyword() && f.Message == nil && f.Desc.Kind() != protoreflect.BytesKind:
		g.printf("m.%s = %s.Take(d.round)\n*m.%[1]s = %[3]s", f.GoName, g.poolOf(r.goType), r.expression)
	default:
		g.printf("m.%s = %s", f.GoName, r.expression)
	}
}
