//! Notes when each member's log reached which height, so that the report can say who lagged.

use std::{collections::BTreeMap, time::Duration};

use futures::future::join_all;
use larkspur_api::{
    Channel,
    v1::{StatusRequest, member_client::MemberClient},
};
use larkspur_proof::{CertifiedHeader, MemberId, codec::Codec};
use tokio::time::{Instant, sleep_until};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

const PERIOD: Duration = Duration::from_millis(200);
/// At this many samples of a member, every other one is dropped, and the period doubles.
const MAX_SAMPLES: usize = 4_096;

/// Milliseconds from the start of the load, and the certified height then. Both only rise.
type Samples = Vec<(u64, u64)>;

/// Asks the members until it is finished or dropped.
pub(super) struct Heights {
    stop: CancellationToken,
    task: AbortOnDropHandle<BTreeMap<MemberId, Samples>>,
}

impl Heights {
    pub(super) fn watch(members: Vec<(MemberId, MemberClient<Channel>)>, start: Instant) -> Self {
        let stop = CancellationToken::new();
        let each = members.into_iter().map(|(id, api)| {
            let stop = stop.clone();
            async move {
                let mut samples = Samples::new();
                stop.run_until_cancelled(sample(api, start, &mut samples)).await;
                (id, samples)
            }
        });
        let all = join_all(each);
        let task = tokio::spawn(async { all.await.into_iter().collect() });
        Self { stop, task: AbortOnDropHandle::new(task) }
    }

    pub(super) async fn finish(&mut self) -> BTreeMap<MemberId, Samples> {
        self.stop.cancel();
        (&mut self.task).await.expect("sampling neither panics nor is aborted")
    }
}

async fn sample(mut api: MemberClient<Channel>, start: Instant, samples: &mut Samples) {
    let mut period = PERIOD;
    loop {
        // All hosts ask at the same moments, so that members which are level show no lag.
        sleep_until(start + period * (start.elapsed().div_duration_f64(period) as u32 + 1)).await;
        let Ok(status) = api.status(StatusRequest {}).await else { continue };
        let Ok(certified) = CertifiedHeader::from_bytes(status.into_inner().certified_header)
        else {
            continue;
        };
        let height = certified.header.height.0;
        if samples.last().is_none_or(|&(_, last)| last < height) {
            samples.push((start.elapsed().as_millis() as u64, height));
        }
        if samples.len() == MAX_SAMPLES {
            (*samples, period) = (samples.iter().copied().step_by(2).collect(), 2 * period);
        }
    }
}
