// Command openapi is a protoc plugin that describes the JSON form of the public services.
package main

import (
	"encoding/json"
	"fmt"
	"strings"

	"google.golang.org/protobuf/compiler/protogen"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/pluginpb"
)

const publicPackage = "keelson.v1"

type object = map[string]any

func main() {
	protogen.Options{}.Run(func(plugin *protogen.Plugin) error {
		plugin.SupportedFeatures = uint64(pluginpb.CodeGeneratorResponse_FEATURE_PROTO3_OPTIONAL)
		paths, known := object{}, schemas{}
		for _, file := range plugin.Files {
			if file.Desc.Package() != publicPackage {
				continue
			}
			for _, service := range file.Services {
				for _, method := range service.Methods {
					// A stream has Connect's framing, which OpenAPI cannot describe.
					if !method.Desc.IsStreamingServer() && !method.Desc.IsStreamingClient() {
						paths[fmt.Sprintf("/%s/%s", service.Desc.FullName(), method.Desc.Name())] = object{"post": known.operation(method)}
					}
				}
			}
		}
		out := json.NewEncoder(plugin.NewGeneratedFile("docs/openapi.json", ""))
		out.SetIndent("", " ")
		return out.Encode(document(paths, known))
	})
}

func document(paths object, known schemas) object {
	text := object{"type": "string"}
	header := func(name, meaning string) object {
		return object{"name": name, "in": "header", "description": meaning, "schema": text}
	}
	return object{
		"openapi":  "3.0.3",
		"info":     object{"title": "Keelson", "version": "v1", "description": "Written by `make generate`. docs/http.md has examples."},
		"servers":  []object{{"url": "http://localhost:7420"}},
		"security": []object{{"token": []string{}}, {}},
		"paths":    paths,
		"components": object{
			"schemas":         known,
			"securitySchemes": object{"token": object{"type": "http", "scheme": "bearer"}},
			"parameters": object{
				"namespace":   header("Keelson-Namespace", "The namespace of all names."),
				"idempotency": header("Idempotency-Key", "A repeat of the write with the same key and route gets the first answer."),
				"stale":       header("Keelson-Stale", "If true, a follower may answer a read of one name."),
				"session":     header("Keelson-Session", "At first `new`, and then the value in the last response."),
			},
			"responses": object{"failure": object{
				"description": "See docs/errors.md.",
				"headers": object{
					"Keelson-Code":    object{"description": "The stable code.", "schema": text},
					"Keelson-Outcome": object{"schema": object{"type": "string", "enum": []string{"not-applied", "unknown"}}},
				},
				"content": asJSON(object{"type": "object", "properties": object{"code": text, "message": text}}),
			}},
		},
	}
}

// schemas are those of the messages and enums that have been referred to.
type schemas map[protoreflect.FullName]object

func (s schemas) operation(method *protogen.Method) object {
	return describe(method.Comments, object{
		"operationId": method.Parent.GoName + method.GoName,
		"tags":        []string{method.Parent.GoName},
		"parameters":  []object{ref("parameters", "namespace"), ref("parameters", "idempotency"), ref("parameters", "stale"), ref("parameters", "session")},
		"requestBody": object{"required": true, "content": asJSON(s.message(method.Input))},
		"responses": object{
			"200":     object{"description": "Success.", "content": asJSON(s.message(method.Output))},
			"default": ref("responses", "failure"),
		},
	})
}

func (s schemas) message(m *protogen.Message) object {
	if name := m.Desc.FullName(); s[name] == nil {
		properties := object{}
		s[name] = describe(m.Comments, object{"type": "object", "properties": properties})
		for _, field := range m.Fields {
			properties[field.Desc.JSONName()] = describe(field.Comments, s.field(field))
		}
	}
	return ref("schemas", string(m.Desc.FullName()))
}

func (s schemas) enum(e *protogen.Enum) object {
	var names []protoreflect.Name
	for _, value := range e.Values {
		names = append(names, value.Desc.Name())
	}
	s[e.Desc.FullName()] = describe(e.Comments, object{"type": "string", "enum": names})
	return ref("schemas", string(e.Desc.FullName()))
}

func (s schemas) field(field *protogen.Field) object {
	switch {
	case field.Desc.IsMap():
		return object{"type": "object", "additionalProperties": s.value(field.Message.Fields[1])}
	case field.Desc.IsList():
		return object{"type": "array", "items": s.value(field)}
	}
	return s.value(field)
}

func (s schemas) value(field *protogen.Field) object {
	switch kind := field.Desc.Kind(); {
	case field.Message != nil:
		return object{"allOf": []object{s.message(field.Message)}} // a bare reference can have no description
	case field.Enum != nil:
		return object{"allOf": []object{s.enum(field.Enum)}}
	case kind == protoreflect.BoolKind:
		return object{"type": "boolean"}
	case kind == protoreflect.BytesKind:
		return object{"type": "string", "format": "byte"}
	case kind == protoreflect.FloatKind, kind == protoreflect.DoubleKind:
		return object{"type": "number"}
	case strings.HasSuffix(kind.String(), "32"):
		return object{"type": "integer"}
	case strings.HasSuffix(kind.String(), "64"):
		return object{"type": "string", "pattern": "^-?[0-9]+$"}
	}
	return object{"type": "string"}
}

func describe(comments protogen.CommentSet, o object) object {
	if words := strings.Fields(string(comments.Leading)); len(words) > 0 {
		o["description"] = strings.Join(words, " ")
	}
	return o
}

func ref(section, name string) object { return object{"$ref": "#/components/" + section + "/" + name} }

func asJSON(schema object) object { return object{"application/json": object{"schema": schema}} }
