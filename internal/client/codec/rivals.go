package codec

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
)

// A class has the objects of one type whose places hold the same unknown fields. A move within it leaves each with its own.
type class struct {
	t reflect.Type
	// unknown is empty for an object that is new or gone, or whose stored form is not at hand.
	unknown string
}

func classOf(t reflect.Type, stored, before, after members) class {
	if stored == nil || before == nil || after == nil {
		return class{t: t}
	}
	return class{t, fmt.Sprintf("%q", stored.without(before))}
}

// A changedObject is an object as it was before or after the code changed it. Its counterpart is the other of the two.
type changedObject struct{ members, counterpart members }

// A trait is a member that an object has. If it is changed, the object's counterpart lacks it.
type trait struct {
	name, value string
	changed     bool
}

// rivals finds changed objects by their traits, so that a large map's entries are not all compared with each other.
type rivals struct {
	objects map[trait]map[class][]changedObject
	counts  map[trait]int
	answers map[question]bool
}

// A question has all that the search for an object's rival depends on.
type question struct {
	class
	part     reflect.Type
	traits   string
	likeness int
}

func newRivals() *rivals {
	return &rivals{map[trait]map[class][]changedObject{}, map[trait]int{}, map[question]bool{}}
}

func (r *rivals) add(of class, one, counterpart members) {
	file := func(under trait) {
		if r.counts[under]++; r.objects[under] == nil {
			r.objects[under] = map[class][]changedObject{}
		}
		r.objects[under][of] = append(r.objects[under][of], changedObject{one, counterpart})
	}
	for name, value := range one {
		if file(trait{name, value, false}); counterpart[name] != value {
			file(trait{name, value, true})
		}
	}
}

// has tells whether an object of another class shares a changed trait with one, and is at least as much like it as its counterpart.
// one is of the type part, which is that of the class or one that it embeds.
func (r *rivals) has(of class, part reflect.Type, one, counterpart members) bool {
	var changed, shared []trait
	rest := members{}
	for name, value := range one {
		if t := (trait{name, value, true}); counterpart[name] != value && r.count(of, t) > 0 {
			changed = append(changed, t)
		}
		if t := (trait{name, value, false}); r.count(of, t) > 0 {
			shared, rest[name] = append(shared, t), value
		}
	}
	if len(changed) == 0 {
		return false
	}
	byRarity := func(a, b trait) int { return cmp.Or(r.count(of, a)-r.count(of, b), cmp.Compare(a.name, b.name)) }
	slices.SortFunc(changed, byRarity)
	slices.SortFunc(shared, byRarity)
	q := question{of, part, fmt.Sprintf("%#v%#v", changed, shared), one.likeness(counterpart)}
	if answer, known := r.answers[q]; known {
		return answer
	}
	// A rival has one of the changed traits, and also one of the rarest, if the rest would not make it alike enough.
	needed, rarest := changed, 0
	for ; rarest < len(shared) && rest.likeness(one) >= q.likeness; rarest++ {
		delete(rest, shared[rarest].name)
	}
	if r.count(of, shared[:rarest]...) < r.count(of, changed...) {
		needed = shared[:rarest]
	}
	r.answers[q] = r.contains(of, part, needed, func(other changedObject) bool {
		return slices.ContainsFunc(changed, func(t trait) bool {
			return other.members[t.name] == t.value && other.counterpart[t.name] != t.value
		}) && one.likeness(other.members) >= q.likeness
	})
	return r.answers[q]
}

// count adds up how many objects of other classes have each trait.
func (r *rivals) count(of class, traits ...trait) (n int) {
	for _, t := range traits {
		if n += r.counts[t]; of.unknown != "" {
			n -= len(r.objects[t][of])
		}
	}
	return n
}

func (r *rivals) contains(of class, part reflect.Type, traits []trait, isRival func(changedObject) bool) bool {
	for _, t := range traits {
		for other, objects := range r.objects[t] {
			if (other != of || of.unknown == "") && mayBecome(part, other.t) && slices.ContainsFunc(objects, isRival) {
				return true
			}
		}
	}
	return false
}
