//! Chooses the recorders.
//!
//! They lie in as many failure domains as a roster can use, and stay as they are where that is as good. Silence alone never
//! makes them fewer, since a smaller quorum is easier to lose.

use std::collections::BTreeMap;

use weir_core::{Labels, MAX_RECORDER_DOMAINS, Panel};

/// With fewer domains than this, no majority outlasts the loss of one.
const LEAST_DOMAINS: usize = 3;
/// Up to this many domains, two silent nodes would be too many after a blackout. So each domain has two recorders if it can.
const MOST_DOMAINS_WITH_PAIRS: usize = 5;
/// This has room for the metadata of a full cell several times over.
const AMPLE_FLASH_BYTES: u64 = 2 << 30;

/// These are ordered from better to worse.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fitness {
    /// It is a recorder, and keeps up.
    Serving,
    /// It could become one.
    Available,
    /// It is a recorder that is silent or behind, and is expected back.
    Lagging,
    /// It is a recorder that is lost, draining or in maintenance.
    OutOfService,
}

#[derive(Clone, Copy)]
pub struct Candidate<'a> {
    pub name: &'a String,
    pub domain: &'a str,
    pub labels: &'a Labels,
    pub fitness: Fitness,
    pub flash_bytes: u64,
}

impl Candidate<'_> {
    /// A copy that outgrows its flash goes to a spindle or is refused, and every change then waits. Lower is better.
    fn lack_of_flash(&self) -> u32 {
        self.flash_bytes.min(AMPLE_FLASH_BYTES).leading_zeros()
    }
}

/// Lets nodes with far more flash take the places of recorders. In a new cell those are merely the nodes that joined first.
pub fn reopen_cramped_seats(candidates: &mut [Candidate]) {
    let most = candidates.iter().map(|it| it.flash_bytes.min(AMPLE_FLASH_BYTES)).max().unwrap_or(0);
    let cramped = candidates.iter_mut().filter(|it| it.flash_bytes < most / 2);
    cramped.for_each(|it| it.fitness = it.fitness.max(Fitness::Available));
}

fn group_by<'a>(
    candidates: &[Candidate<'a>],
    domain_of: fn(&Candidate<'a>) -> &'a str,
) -> Vec<Vec<Candidate<'a>>> {
    let mut domains = BTreeMap::<_, Vec<_>>::new();
    candidates.iter().for_each(|it| domains.entry(domain_of(it)).or_default().push(*it));
    domains.values_mut().for_each(|nodes| nodes.sort_by_key(|it| (it.fitness, it.lack_of_flash())));
    domains.into_values().collect()
}

pub fn choose_panel(candidates: &[Candidate]) -> Option<Panel<String>> {
    let mut domains = group_by(candidates, |it| it.domain);
    if domains.len() < LEAST_DOMAINS {
        domains = group_by(candidates, |it| it.name);
    }
    let mut chosen = Vec::<Vec<Candidate>>::new();
    while chosen.len() < MAX_RECORDER_DOMAINS {
        // Domains that share a rack or a machine are the likelier to fail together.
        let demerit = |&nth: &usize| {
            let Candidate { fitness, labels, .. } = domains[nth][0];
            let sharing = |label: fn(&Labels) -> &Option<String>| {
                chosen
                    .iter()
                    .filter(|it| label(labels).is_some() && label(it[0].labels) == label(labels))
                    .count()
            };
            (fitness, domains[nth][0].lack_of_flash(), sharing(|it| &it.rack), sharing(|it| &it.machine))
        };
        let is_needed =
            |&nth: &usize| domains[nth][0].fitness < Fitness::OutOfService || chosen.len() < LEAST_DOMAINS;
        let Some(best) = (0..domains.len()).min_by_key(demerit).filter(is_needed) else { break };
        chosen.push(domains.remove(best));
    }
    let has_pair = |nodes: &Vec<Candidate>| {
        nodes.get(1).is_some_and(|second| second.fitness <= nodes[0].fitness.max(Fitness::Lagging))
    };
    let each = if chosen.len() <= MOST_DOMAINS_WITH_PAIRS && chosen.iter().all(has_pair) { 2 } else { 1 };
    let members = chosen.iter().flat_map(|nodes| &nodes[..each.into()]).map(|it| it.name.clone());
    (!chosen.is_empty()).then(|| Panel::new(members.collect(), each))
}

#[cfg(test)]
mod tests {
    use super::Fitness::*;
    use super::*;

    /// Each node is named for its domain, which is the first letter.
    fn chosen(nodes: &[(&str, Fitness)]) -> String {
        let each = nodes
            .iter()
            .flat_map(|&(names, fitness)| names.split(' ').map(move |it| (it.to_owned(), fitness)));
        let (nodes, labels) = (Vec::from_iter(each), &Labels::default());
        let candidates = nodes.iter().map(|(name, fitness)| Candidate {
            name,
            domain: &name[..1],
            labels,
            fitness: *fitness,
            flash_bytes: AMPLE_FLASH_BYTES,
        });
        Vec::from_iter(choose_panel(&Vec::from_iter(candidates)).unwrap().members().cloned()).join(" ")
    }

    #[test]
    fn small_nodes_that_joined_a_new_cell_first_give_their_seats_to_large_ones() {
        let (names, labels) = (Vec::from_iter(('a'..='n').map(String::from)), &Labels::default());
        let mut candidates = Vec::from_iter(names.iter().map(|name| {
            let (fitness, flash_bytes) =
                if **name < *"h" { (Serving, 8 << 20) } else { (Available, 64 << 20) };
            Candidate { name, domain: name, labels, fitness, flash_bytes }
        }));
        reopen_cramped_seats(&mut candidates);
        assert!(choose_panel(&candidates).unwrap().members().eq(&names[7..]));
    }

    #[test]
    fn a_silent_recorder_is_replaced_but_not_dropped() {
        assert_eq!(chosen(&[("a", Lagging), ("b c d e f g", Serving), ("h i", Available)]), "b c d e f g h");
        assert_eq!(chosen(&[("a", Lagging), ("b c d", Serving)]), "a b c d");
    }

    #[test]
    fn recorders_that_are_out_of_service_are_dropped_while_three_domains_remain() {
        assert_eq!(chosen(&[("a b", OutOfService), ("c d", Serving)]), "a c d");
    }

    #[test]
    fn few_domains_have_two_recorders_each_if_all_can() {
        assert_eq!(chosen(&[("a1 a2 a3 b1 b2 c1 c2", Available)]), "a1 a2 b1 b2 c1 c2");
        assert_eq!(chosen(&[("a1 a2 a3 b1 b2 c1", Available)]), "a1 b1 c1");
        assert_eq!(chosen(&[("a1 a2 b1", Available)]), "a1 a2 b1");
    }
}
