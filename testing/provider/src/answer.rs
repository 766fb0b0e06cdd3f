//! One call's way through the faults.

use std::{sync::Arc, time::Duration};

use alloy::primitives::{Selector, U256, keccak256};
use axum::{Json, extract::State, http::StatusCode};
use serde_json::{Value, json};

use crate::{Shared, hex, quantity};

const BLOCK: &str = "eth_getBlockByNumber";
const SEND: &str = "eth_sendRawTransaction";

pub async fn answer(
    State(node): State<Arc<Shared>>,
    Json(call): Json<Value>,
) -> Result<Json<Value>, StatusCode> {
    let view = node.view()?;
    node.admit()?;
    let (method, params) = (call["method"].as_str().unwrap(), &call["params"]);
    let mut answer = match node.own_answer(method, params) {
        Some(answer) => answer,
        None => node.pass_on(&view.0, method, params.clone()).await?,
    };
    // Otherwise a slow call could show a block that became final after finality had stopped.
    if node.view()? != view {
        return Err(StatusCode::BAD_GATEWAY);
    }
    (answer["jsonrpc"], answer["id"]) = ("2.0".into(), call["id"].clone());
    Ok(Json(answer))
}

fn error(code: i32, message: &str) -> Value {
    json!({ "error": { "code": code, "message": message } })
}

fn selector(signature: &str) -> String {
    Selector::from_slice(&keccak256(signature)[..4]).to_string()
}

impl Shared {
    /// The chain that it shows, and where it has stopped finalizing.
    fn view(&self) -> Result<(String, Option<u64>), StatusCode> {
        let faults = self.faults.lock();
        if faults.is_down {
            return Err(StatusCode::BAD_GATEWAY);
        }
        Ok((self.chain_url.lock().clone(), faults.finalized_block))
    }

    fn admit(&self) -> Result<(), StatusCode> {
        let (faults, mut record) = (self.faults.lock(), self.record.lock());
        record.calls += 1;
        match faults.throttles_every {
            Some(nth) if record.calls.is_multiple_of(nth) => Err(StatusCode::TOO_MANY_REQUESTS),
            _ => Ok(()),
        }
    }

    /// `None` if anvil is to be asked.
    fn own_answer(&self, method: &str, params: &Value) -> Option<Value> {
        let (mut faults, mut record) = (self.faults.lock(), self.record.lock());
        let result = |value| json!({ "result": value });
        match method {
            "eth_getLogs" => {
                let [from, to] = ["fromBlock", "toBlock"].map(|end| quantity(&params[0][end]));
                if from < faults.oldest_event_block {
                    return Some(error(-32005, "that history is pruned"));
                } else if faults.max_search_blocks.is_some_and(|most| to - from >= most) {
                    return Some(error(-32005, "too many blocks"));
                }
                record.searches += 1;
                let (nth, words) = faults.refuses_searches.as_ref()?;
                record.searches.is_multiple_of(*nth).then(|| error(-32000, words))
            }
            "eth_estimateGas" if params[1].as_str().is_none_or(|block| block.len() > 18) => {
                Some(error(-32005, "the standard has no block hash here"))
            }
            "eth_estimateGas" => {
                let mut answer = error(3, "execution reverted");
                answer["error"]["data"] = selector(&faults.revert.take()?).into();
                Some(answer)
            }
            "eth_getTransactionByHash" if faults.is_indexing => {
                Some(error(-32000, "the index is not ready"))
            }
            "eth_call" => {
                let at = params[1].get("blockHash").unwrap_or(&params[1]);
                let is_at_finalized = at == "finalized" || *at == record.finalized_hash;
                if faults.lacks_finalized_state && is_at_finalized {
                    return Some(error(-32000, "that state is not available"));
                }
                let function = selector(faults.empty.as_ref()?);
                params[0]["input"].as_str()?.starts_with(&function).then(|| result("0x".into()))
            }
            _ => faults.pool.as_ref()?.show(method, params).map(result),
        }
    }

    async fn pass_on(
        &self,
        url: &str,
        method: &str,
        mut params: Value,
    ) -> Result<Value, StatusCode> {
        let included = self.faults.lock().pool.as_mut().and_then(|pool| pool.take_included());
        if let Some(transaction) = included {
            self.ask(url, SEND, json!([transaction])).await?;
        }
        match method {
            BLOCK => self.block(url, params).await,
            SEND => self.send(url, params).await,
            "eth_getLogs" => {
                let mut answer = self.ask(url, method, params).await?;
                if let Some(Value::Array(events)) = answer.get_mut("result") {
                    events.truncate(self.faults.lock().max_events.unwrap_or(usize::MAX));
                }
                Ok(answer)
            }
            _ => {
                if let (Some(at), Some(stalled)) =
                    (params.get_mut(1), self.faults.lock().finalized_block)
                    && at == "finalized"
                {
                    *at = hex(stalled);
                }
                self.ask(url, method, params).await
            }
        }
    }

    async fn block(&self, url: &str, mut params: Value) -> Result<Value, StatusCode> {
        let (is_latest, is_finalized) = (params[0] == "latest", params[0] == "finalized");
        while is_finalized && self.faults.lock().holds_finalized {
            self.record.lock().has_held = true;
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        let (fixed, lag_blocks) = {
            let (faults, mut record) = (self.faults.lock(), self.record.lock());
            record.heads += usize::from(is_latest);
            let last = faults.last_block.filter(|_| is_latest || is_finalized);
            let is_lagging = is_latest && record.heads.is_multiple_of(2);
            let fixed = faults.finalized_block.filter(|_| is_finalized).or(last);
            (fixed, if is_lagging { faults.lag_blocks } else { 0 })
        };
        if let Some(number) = fixed {
            params[0] = hex(number);
        } else if lag_blocks > 0 {
            let latest = quantity(&self.ask(url, "eth_blockNumber", json!([])).await?["result"]);
            params[0] = hex(latest.saturating_sub(lag_blocks));
        }
        let mut answer = self.ask(url, BLOCK, params).await?;
        let faults = self.faults.lock();
        if let Some(block) = answer.get_mut("result").filter(|block| block.is_object()) {
            if let Some(pool) = &faults.pool {
                block["baseFeePerGas"] = hex(pool.base_fee);
            }
            if let Some(seconds) = faults.block_unix_seconds {
                block["timestamp"] = hex(seconds);
            }
            if is_finalized {
                self.record.lock().finalized_hash = block["hash"].clone();
            }
        }
        Ok(answer)
    }

    async fn send(&self, url: &str, params: Value) -> Result<Value, StatusCode> {
        let account = self.faults.lock().pool.as_ref().map(|pool| pool.account.clone());
        if let Some(account) = account {
            let mut balance = self.ask(url, "eth_getBalance", json!([account, "latest"])).await?;
            let balance: U256 = serde_json::from_value(balance["result"].take()).unwrap();
            if let Some(pool) = &mut self.faults.lock().pool {
                return Ok(match pool.add(params[0].as_str().unwrap(), balance.saturating_to()) {
                    Ok(hash) => json!({ "result": hash }),
                    Err(why) => error(-32000, why),
                });
            }
        }
        let answer = self.ask(url, SEND, params).await?;
        let mut record = self.record.lock();
        record.sent_transactions += 1;
        if answer.get("error").is_none() {
            return Ok(answer);
        }
        record.refused_transactions += 1;
        // Each kind of node has its own words. These are Nethermind's for an offer that is too low.
        Ok(error(-32010, "FeeTooLowToCompete"))
    }

    async fn ask(&self, url: &str, method: &str, params: Value) -> Result<Value, StatusCode> {
        let params = if params.is_null() { json!([]) } else { params };
        let call = json!({ "jsonrpc": "2.0", "id": 1, "method": method, "params": params });
        let _open = self.passage.read().await;
        let answer = async { self.client.post(url).json(&call).send().await?.json().await };
        answer.await.map_err(|_| StatusCode::BAD_GATEWAY)
    }
}
