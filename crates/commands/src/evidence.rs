use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
};

use anyhow::anyhow;
use futures::{StreamExt, stream::FuturesUnordered};
use larkspur_client::{Client, Options, Source};
use larkspur_proof::{
    Claim, Committee, Committees, ConfirmedHeader, Evidence, Height, Preconfirmation, codec::Codec,
};

use crate::{
    common::{Advise, Exit, Failure, Output, Result, TrustArgs},
    user::{self, Accusation, OutArgs},
};

/// Turn conflicting pre-confirmations or certificates into one file that names the Byzantine members
///
/// If the files alone show no conflict, it asks the ledger and every member for their headers at
/// the same heights, and at the settled height, and then every member for what has no final
/// certificate yet. A false pre-confirmation is certain to yield evidence
/// once the ledger has settled its log time. Naming those behind a false early certificate may take one
/// batch of the rival chain, which it asks for too. Without --out, it writes evidence.lkev.
#[derive(clap::Args)]
pub struct Args {
    /// A pre-confirmation, a certified header, or evidence that names nobody yet
    first: PathBuf,
    /// Its rival. Without one, the first is held against what the network serves
    second: Option<PathBuf>,
    #[command(flatten)]
    out: OutArgs,
    /// Connect to nobody
    // Tells nobody of the check, and needs no network. Off because some conflicts need a header or
    // an opening from a server. Use it with two files that conflict by themselves. Not measured
    // (journal 081).
    #[arg(long, requires = "second")]
    offline: bool,
    #[command(flatten)]
    committee: TrustArgs,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args, output: Output) -> Result {
    let out = args.out.or("evidence.lkev");
    out.check()?;
    let (mut known, mut inputs) = (args.committee.load()?, Vec::new());
    let client = (!args.offline).then(|| user::connect(&args.committee, Options::default()));
    let client = client.transpose()?;
    for path in [&args.first].into_iter().chain(&args.second) {
        if let Some(client) = &client {
            known = user::committees_for(client, path).await?;
        }
        inputs.push(read_input(path, &known)?);
    }
    let claims = Vec::from_iter(inputs.iter().flat_map(Input::claims).cloned());
    let epoch_of = |claim: &Claim| claim.certified.header().epoch;
    let against_closing = |claim| pair(claim, &known.closing_against(claim)?);
    let mut evidence = match (&inputs[..], &claims[..]) {
        ([Input::Evidence(evidence)], _) => (**evidence).clone(),
        (_, [a, b])
            if epoch_of(a) == epoch_of(b)
                && let Some(evidence) = pair(a, b) =>
        {
            evidence
        }
        _ if let Some(evidence) = claims.iter().find_map(against_closing) => evidence,
        _ => {
            let mut found =
                Err(Failure::new(Exit::Unknown, anyhow!("the two files show no conflict"))
                    .advise("leave out --offline: a fork may show only in another header"));
            // Only claims of one epoch name anyone, so each epoch's are held against the log alone.
            for claims in claims.chunk_by(|a, b| epoch_of(a) == epoch_of(b)) {
                if let Some(client) = client.as_ref().filter(|_| found.is_err()) {
                    output.progress("asking the ledger and the members for their headers");
                    found =
                        search_until_current(claims, known.nearest(epoch_of(&claims[0])), client)
                            .await;
                }
            }
            found.or_else(|failure| across_epochs(&claims, &known).unwrap_or(Err(failure)))?
        }
    };
    // Vouchers can hide who made a conflict within one chain, but not who forked from the true one (A6).
    if let Some(client) = &client
        && evidence.lacks_opening().is_none()
        && let committee = known.nearest(epoch_of(&evidence.first))
        && evidence.verify(committee).is_ok_and(|verdict| verdict.culprits.is_empty())
    {
        evidence = find_fork(&claims, committee, &sources(client)?).await.unwrap_or(evidence);
    }
    let committee = known.nearest(epoch_of(&evidence.first)).clone();
    if evidence.lacks_opening().is_some()
        && let Some(client) = &client
    {
        output
            .progress("asking for the batch in which the rival chain left the early header's view");
        evidence = Source::name_culprits(&sources(client)?, evidence, &committee).await;
    }
    let verdict = evidence.verify_in(&known)?;
    let file = out.write(None, "lkev", &evidence.to_bytes())?;
    let accusation = Accusation::of(&verdict, &committee, &file);
    output.print(&accusation, &accusation)
}

/// A verified file.
enum Input {
    Claim(Claim),
    Evidence(Box<Evidence>),
}

impl Input {
    fn claims(&self) -> Vec<&Claim> {
        match self {
            Self::Claim(claim) => vec![claim],
            Self::Evidence(it) => [&it.first].into_iter().chain(it.second.claim()).collect(),
        }
    }
}

fn read_input(path: &Path, known: &Committees) -> Result<Input> {
    let committee = |claim: &Claim| known.nearest(claim.certified.header().epoch);
    let bytes = user::read_unwrapped(path)?;
    if bytes.starts_with(b"LKEV") {
        let verified = |it: Evidence| it.verify_in(known).map(|_| Input::Evidence(it.into()));
        return Evidence::from_bytes(bytes)
            .and_then(verified)
            .map_err(|error| user::invalid(path, &error));
    }
    if !bytes.starts_with(b"LKPC") && ConfirmedHeader::from_bytes(bytes.clone()).is_err() {
        let (name, kind) = (path.display(), user::kind_of(&bytes));
        return Err(Failure::new(
            Exit::Invalid,
            anyhow!("{name} holds no certificate: it is {kind}"),
        )
        .advise("give a pre-confirmation (.lkpc), or a certified header"));
    }
    let claim = match bytes.starts_with(b"LK") {
        true => Preconfirmation::from_bytes(bytes).map(Claim::from),
        false => ConfirmedHeader::from_bytes(bytes).map(Claim::from),
    };
    let claim =
        claim.and_then(|claim| claim.verify(committee(&claim)).map(|()| Input::Claim(claim)));
    claim.map_err(|error| user::invalid(path, &error))
}

fn pair(first: &Claim, second: &Claim) -> Option<Evidence> {
    first.conflict_with(second).map(|_| Evidence::new(first.clone(), second.clone()))
}

/// Two claims that conflict, though each fits the closing header between them.
fn across_epochs(claims: &[Claim], known: &Committees) -> Option<Result<Evidence>> {
    let [first, second] = claims else { return None };
    let conflict = first.conflict_with(second)?;
    let evidence = Evidence::new(first.clone(), second.clone());
    if evidence.verify_in(known).is_ok() {
        return Some(Ok(evidence));
    }
    let error =
        anyhow!("the files prove that {conflict}, but are of two epochs, and so name nobody");
    Some(Err(Failure::new(Exit::Violation, error)
        .advise("keep both: over f members of one of those epochs are faulty")))
}

/// One of the claims with a source's other header of the same height.
async fn find_fork(
    claims: &[Claim],
    committee: &Committee,
    sources: &[Source],
) -> Option<Evidence> {
    let height = |claim: &Claim| claim.certified.header().height;
    let heights = claims.iter().map(height).collect();
    let mut answers = ask(sources, &heights, committee);
    while let Some(answer) = answers.next().await {
        let Some(theirs) = answer else { continue };
        let mut level = claims.iter().filter(|claim| height(claim) == height(&theirs));
        if let Some(evidence) = level.find_map(|claim| pair(claim, &theirs)) {
            return Some(evidence);
        }
    }
    None
}

/// Searches again if the members that were asked turn out to have been replaced.
async fn search_until_current(
    claims: &[Claim],
    committee: &Committee,
    client: &Client,
) -> Result<Evidence> {
    let asked = client.committees().newest().epoch();
    let found = search(claims, committee, client).await;
    if found.is_err() {
        _ = client.refresh_committees().await;
        if client.committees().newest().epoch() > asked {
            return search(claims, committee, client).await;
        }
    }
    found
}

/// A source whose chain has one of two forked claims has a rival to the other at that one's height,
/// if it has got that far. If it has not, its settled header is the rival, once that is as late.
async fn search(claims: &[Claim], committee: &Committee, client: &Client) -> Result<Evidence> {
    let against_closing = |claim| pair(claim, &client.committees().closing_against(claim)?);
    if let Some(evidence) = claims.iter().find_map(against_closing) {
        return Ok(evidence);
    }
    let (sources, status) = (sources(client)?, client.ledger_status().await);
    let round = status.ok().and_then(|status| status.final_round);
    let settled = round.map(|round| round.header.settled_height).filter(|height| height.0 > 0);
    let heights = BTreeSet::from_iter(heights_of(claims).chain(settled));
    let mut answers = ask(&sources, &heights, committee);
    let (asked, mut agreeing, mut known) = (answers.len(), 0, claims.to_vec());
    while let Some(answer) = answers.next().await {
        let Some(theirs) = answer else { continue };
        if let Some(evidence) = claims.iter().find_map(|claim| pair(claim, &theirs)) {
            return Ok(evidence);
        }
        agreeing += 1;
        if !known.iter().any(|it| it.certified == theirs.certified) {
            known.push(theirs);
        }
    }
    let against_known = |theirs: &Claim| known.iter().find_map(|claim| pair(claim, theirs));
    if let Some(evidence) = known.iter().find_map(against_known) {
        return Ok(evidence);
    }
    // A source that is behind gave its newest. Those ahead have a header there, or else an ancestor.
    let tips = &BTreeSet::from_iter(heights_of(&known)) - &heights;
    let mut answers = ask(&sources, &tips, committee);
    while let Some(answer) = answers.next().await {
        if let Some(evidence) = answer.as_ref().and_then(against_known) {
            return Ok(evidence);
        }
    }
    if let Some(evidence) = Source::find_uncertified_rival(&sources, &known, committee).await {
        return Ok(evidence);
    }
    let error =
        anyhow!("no conflict: {agreeing} of the {asked} headers asked for came, and all agree");
    Err(Failure::new(Exit::Unknown, error)
        .advise("keep the files: `larkspur status FILE --wait` ends with settlement or evidence"))
}

fn sources(client: &Client) -> Result<Vec<Source>> {
    Source::all(client.committees().newest()).advise("correct the URL in the committee file")
}

fn heights_of(claims: &[Claim]) -> impl Iterator<Item = Height> {
    claims.iter().flat_map(Claim::headers).map(|it| it.height)
}

/// Each source's verified header at each height.
fn ask(
    sources: &[Source],
    heights: &BTreeSet<Height>,
    committee: &Committee,
) -> FuturesUnordered<impl Future<Output = Option<Claim>>> {
    let questions = sources.iter().flat_map(|it| heights.iter().map(move |&height| (it, height)));
    questions
        .map(|(source, height)| async move {
            source.certified_at(height, committee).await.ok().map(Claim::from)
        })
        .collect()
}
