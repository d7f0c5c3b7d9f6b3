package main

import "fmt"

type Account struct{ N int }
type Book struct{ M map[string]*Account }

func try(name string, change func(*Book)) {
	b := 2
	if control {
		b = 20
	}
	put(name, fmt.Appendf(nil, `{"M":{"a":{"N":1,"Tier":1},"b":{"N":%d,"Tier":2}}}`, b))
	if err := edit(name, change); err != nil {
		fmt.Printf("WRONG %s: %.75v\n", name, err)
	}
}
func main() {
	try("add-to-each", func(v *Book) {
		for _, a := range v.M {
			a.N++
		}
	})
	try("transfer", func(v *Book) { v.M["a"].N++; v.M["b"].N-- })
	fmt.Println("ok")
}
