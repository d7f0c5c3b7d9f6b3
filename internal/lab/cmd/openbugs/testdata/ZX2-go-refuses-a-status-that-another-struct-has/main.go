package main

import "fmt"

type Stage struct{ Status string }
type Order struct{ Payment, Shipping Stage }
type Pointers struct{ Payment, Shipping *Stage }
type Task struct{ Status, Owner string }
type Board struct{ Tasks map[string]*Task }
type Board2 struct{ Tasks map[string]Task }
type Door struct {
	Now  Stage
	Past []Stage
}

func try[T any](name, stored string, change func(*T)) {
	put(name, []byte(stored))
	if err := edit(name, change); err != nil {
		fmt.Println("WRONG", name, "is refused\n ", err)
	} else {
		fmt.Println("fine", name, raw(name))
	}
}
func main() {
	differ, same := `{"Payment":{"Status":"done","By":"a"},"Shipping":{"Status":"open","By":"b"}}`, `{"Payment":{"Status":"done","V":2},"Shipping":{"Status":"open","V":2}}`
	zero := `{"Payment":{"Status":"done","Note":""},"Shipping":{"Status":"open","Note":""}}`
	try("differ", differ, func(o *Order) { o.Shipping.Status = text("done") })
	try("same", same, func(o *Order) { o.Shipping.Status = text("done") })
	try("zero", zero, func(o *Order) { o.Shipping.Status = text("done") })
	try("zero-pointers", zero, func(o *Pointers) { o.Shipping.Status = text("done") })
	try("pointers", differ, func(o *Pointers) { o.Shipping.Status = text("done") })
	b := `{"Tasks":{"a":{"Status":"taken","Owner":"ann","P":1},"b":{"Status":"open","Owner":"","P":2}}}`
	try("board", b, func(o *Board) { t := o.Tasks["b"]; t.Status, t.Owner = "taken", text("ann") })
	try("board2", b, func(o *Board2) { t := o.Tasks["b"]; t.Status, t.Owner = "taken", text("ann"); o.Tasks["b"] = t })
	try("door", `{"Now":{"Status":"shut","V":2},"Past":[{"Status":"open"}]}`, func(o *Door) { o.Now.Status = text("open") })
	fmt.Println("ok")
}

// text gives, in the control, one that no other struct has.
func text(s string) string {
	if control {
		return s + "!"
	}
	return s
}
